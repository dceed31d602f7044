# A thin or lossy link held up every job

- **Found by** a model running fault campaigns.
- **Showed as** a job's start held for 41 s by 40% loss, and 82 s lost to a coordinator on 1 Mbit/s.
- **Cause.** Such a link still carries heartbeats, and passed a check of a few kilobytes. A machine was examined only after the coordinator's own call to it failed.
- **Fix.** A check also times a megabyte. The coordinator examines a machine that lags at a start or a copy, the sources of a failed fetch and both ends of a complaint, and looks at one link of a running job each second. A copy to a machine that is given up is abandoned. A thin machine is put out only if another's link is sound, since the first version would have given up a whole slow network. In large clusters a suspect is not given up before it has been called.
- **Test.** tests/links/test_links.py.
- **Cost.** A few kilobytes a second while a job runs. A link that turns thin or lossy among over 64 machines is still found only when something breaks or an attempt starts.

## A fetch from the thin machine outlasted it

- **Found by** a model that put time limits on the fault scenarios.
- **Showed as** an attempt on three sound machines took 22 s to fetch a megabyte.
- **Cause.** A machine fetches each file once at a time, and the last attempt's fetch from the thin relay went on.
- **Fix.** A fetch whose attempt is over stops when another waits for the same file and would not use that source. Otherwise it goes on, so that a large input does not start again at each attempt.
- **Test.** tests/attempts/blob_store_test.cpp, `AFetchForAnAttemptThatIsOverGivesWayToOneFromAnotherSource`.

## The verdict on a thin coordinator was dropped

- **Found by** a model that ran the tests on a loaded host, where `test_a_coordinator_on_a_thin_link_is_replaced` failed 2 runs of 20.
- **Cause.** A holder takes about twenty seconds to find the coordinator unfit, and then needs one read of the catalog. If etcd's leader was on the same thin link, that read often timed out, and the holder began again.
- **Fix.** The verdict stands for twenty seconds, or until it has been acted on.

## A link that turned lossy under a running job stayed in use

- **Found by** the same campaigns.
- **Cause.** The look at each link in turn timed a megabyte only if the quickest of three echoes was slow, which a lossy link's seldom is. And it passed over a link that it found broken.
- **Fix.** Any packet that was sent again, or any echo that took as long as that, has the megabyte timed. A broken link is examined like a thin one.
- **Second fix.** Over a short distance a megabyte often gets through in time although a quarter is lost. If it lost packets, up to 64 small echoes now follow, and losses in eight of them count as a thin link.
- **Still open.** On a loaded host 1 run of 20 took over the test's 25 s, where 7 of 20 had. Each check of such a link can take several seconds, and it takes two. So `test_a_link_that_turns_lossy_under_a_running_job_is_left_out` stays in tests/open.
- **Cost.** Up to a megabyte a second each way on a congested network.

## A new job beside a thin coordinator

Open, and shown by tests/open/test_eased.py. In eight runs on a loaded host it kept its 30 s five times, and otherwise took 32, 41 and 64 s.

- **Fixed.** A copy that the thin coordinator had asked for went on after it was deposed, and held up the next attempt's fetch of the same file for 11 s. It now gives way, as an ended attempt's does.
  The test is `SoDoesACopyThatAnEarlierCoordinatorAskedFor`.
- **Tried, and undone.** Counting the deposed machine as unfit from the start, in place of examining it anew, saved up to 40 s in one run. But another took 35 s to depose it at all, and then let it back in.
- **Left.** Two keepers must each time a megabyte through a queue that the job keeps full.
- **Also changed.** A keeper whose bid for the lead timed out dropped its verdict, and began again. It now bids three times. That has no test of its own.
