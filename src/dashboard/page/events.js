// What has happened, from the keepers' notes and the jobs' own records.
import { count, duration, listed, plural } from "./format.js";

const hasEnded = (job) => ["done", "failed", "cancelled"].includes(job.state);
const coordinatorChanged = "the coordinator changed";
const runningAgain = (seconds) => `running again after ${duration(Math.max(0, seconds))}`;

function notedEvent({ at, unseen_since: since, kind, subjects, count: total, text }) {
  if (kind === "attempt" || kind === "stop") return { at, kind, text: `job ${subjects[0]}: ${text}` };
  const what = `${listed(subjects, total)} ${text}`;
  return since ? { at: since, kind, text: `${what}, then or in the ${duration(at - since)} without a coordinator` } : { at, kind, text: what };
}

// When an attempt's work stopped counting. Its end is noted only by the next coordinator, so that may not be known.
function timeOfLoss({ lost, began_at: beganAt, ended_at: endedAt, ended_because: reason }, absences) {
  if (lost?.first_silent_at || reason !== coordinatorChanged) return Math.min(lost?.first_silent_at ?? Infinity, endedAt);
  return absences.findLast(([from]) => from > beganAt && from < endedAt)?.[0];
}

// `lost` is the last attempt before `next` that ran.
function costOf(lost, next, absences, hasGroups) {
  const struckAt = timeOfLoss(lost, absences);
  const keptUntil = Math.max(next.checkpoint_at ?? 0, lost.running_at ?? lost.began_at);
  const pause = runningAgain(next.running_at - (struckAt ?? keptUntil)) + (struckAt ? "" : " at most");
  // Groups have checkpoints of their own, and are counted a moment later.
  if (hasGroups && next.group_tasks === null) return pause;
  const groupTasks = next.group_tasks ?? 0;
  if (next.checkpoint === 0 && groupTasks === 0) return `${pause}, from its beginning`;
  const kept = `${pause}, with ${count(next.restored_tasks + groupTasks)} tasks kept`;
  if (!struckAt || groupTasks > 0) return kept;
  return `${kept} and the ${duration(Math.max(0, struckAt - keptUntil))} since its checkpoint to do again`;
}

function costOfGroups({ at, running_at: runningAt, groups, tasks_kept: kept, tasks_rerun: rerun }) {
  const pause = runningAt === null ? "waiting to run again" : runningAgain(runningAt - at);
  return `${plural(groups, "group")} ${pause}, with ${count(kept)} tasks kept and ${count(rerun)} to do again`;
}

function recoveriesOf({ id, groups, history = [] }, absences) {
  const event = (at, cost) => (at === null ? [] : [{ at, kind: "attempt", text: `job ${id}: ${cost}` }]);
  const ran = history.filter((attempt) => attempt.running_at !== null || attempt.ended_because === coordinatorChanged);
  return [
    ...ran.slice(1).flatMap((next, index) => event(next.running_at, costOf(ran[index], next, absences, groups))),
    ...history.flatMap((attempt) => attempt.group_losses ?? []).flatMap((loss) => event(loss.running_at ?? loss.at, costOfGroups(loss))),
  ];
}

// No keeper hears of an attempt's end if the coordinator ends with it.
function unnotedStopsOf({ id, history = [] }, noted) {
  return history.filter(({ ended_because: reason }) => reason !== null && !reason.startsWith("the job is ")).flatMap((attempt) => {
    const opening = `job ${id}: attempt ${attempt.attempt} stopped: `;
    if (noted.some(({ at, text }) => at >= attempt.began_at && text.startsWith(opening + attempt.ended_because.slice(0, 40)))) return [];
    const loss = attempt.lost ? `, and ${listed(attempt.lost.names, attempt.lost.count)} had been lost` : "";
    return [{ at: attempt.ended_at, kind: "stop", text: opening + attempt.ended_because + loss }];
  });
}

// Newest first.
export function eventsOf({ history, jobs, page, failures = [] }) {
  const noted = history.events.map(notedEvent);
  const earlier = (page?.restarted ?? []).filter(({ id }) => !jobs.some((job) => job.id === id));
  const recorded = [
    ...[...jobs, ...earlier].flatMap((job) => [...unnotedStopsOf(job, noted), ...recoveriesOf(job, history.absences ?? [])]),
    ...jobs.filter((job) => hasEnded(job) && job.state !== "failed")
      .map((job) => ({ at: job.submitted_at + job.seconds, kind: job.state, text: `job ${job.id}: ${job.state}` })),
    ...failures.map(({ id, at, error }) => ({ at, kind: "failed", text: `job ${id}: failed: ${error}` })),
  ];
  return [...noted, ...recorded.filter(({ at }) => at >= history.since)].sort((left, right) => left.at - right.at).reverse();
}
