# What the report and the page say after a loss

## The problems

They were seen in a browser, on four stand-ins of one worker.

| Fault | What was said | Cause |
|---|---|---|
| The coordinator and one other holder were stopped for 30 s | "Running again after 3.5 s", and 29.2 s to do again where about 4 were | The page looked for a time without a coordinator only if the attempt's reason said that it had changed |
| A machine was killed under four groups | No time left, for half of the run | The estimate was withheld while any group waited to run again, which lasts until another ends |
| None: groups ended | The count of tasks fell by 270,000 | A group's tasks leave the dispatcher's count before the trunk's next report has them |
| A hold or a drain | "The 0.0 s since its checkpoint to do again" | The history did not say that an attempt had ended with a final cut |

## A time with no coordinator

Each keeper already noted its *absences*, in which it heard none. Showing those as events would have been one line, and untrue: a keeper that was cut off and is elected later has an absence that the cluster never had.
So the question with which a coordinator fills the gaps in its log now also asks until when each keeper had heard one. Only the rest is an outage. It costs no new message, and is asked only while somebody looks.

The record was left alone. Its `ended_at` is when the end was noticed, which is true, and a new coordinator cannot know more when it writes it.

## The time left

Take four groups that each need 60 s more, of which one loses its machine. The truth is 120 s.

| Estimate | At the loss | 50 s later, when 70 s are left |
|---|---|---|
| The job's pace since the attempt began | 60 s | 26 s |
| The job's pace since the loss | None yet, then 80 s | 30 s |
| **One group's pace, and the parts dealt in turn to the groups that run** | 120 s | 70 s |

The first two rows are worked out by hand, and the third is a unit test. The last needs no new readings after a loss. It does not count the work that the lost group must do again.

One run of `troth-hlu --unknowns 20480 --systems 4` lost one of four stand-ins after 15 s, on a busy host. A second later it foresaw 56 s, where 70 were left. From then on it was never more than 14 s out.
Its count of tasks fell twice: at the loss, and by 1,137 when the first groups ended. That second fall is probably the lost group's restore, which alone shows just what its checkpoint had.

## The count of tasks

The dispatcher cannot tell when the trunk's count has a result's tasks. So the coordinator holds the largest count, but only across the end of a group. A plain maximum would have hidden real losses.
