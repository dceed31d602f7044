// What has happened, from the keepers' notes and the jobs' own records.
import { count, duration, listed, plural } from "./format.js";

const hasEnded = (job) => ["done", "failed", "cancelled"].includes(job.state);
const coordinatorChanged = "the coordinator changed";
const secondsBetweenWords = 1; // within which a last word dates a loss better than an outage does
const secondsToNoticeLoss = 10;
const runningAgain = (seconds) => `running again after ${duration(Math.max(0, seconds))}`;

function notedEvent({ at, unseen_since: since, kind, subjects, count: total, text }) {
  if (kind === "attempt" || kind === "stop") return { at, kind, text: `job ${subjects[0]}: ${text}` };
  const what = `${listed(subjects, total)} ${text}`;
  return since ? { at: since, kind, text: `${what}, then or in the ${duration(at - since)} without a coordinator` } : { at, kind, text: what };
}

// When an attempt's work stopped counting. Its end is noted only once there is a coordinator, so that may not be known.
function timeOfLoss({ lost, began_at: beganAt, ended_at: endedAt, ended_because: reason, final_cut: finalCut }, outages) {
  const recorded = Math.min(lost?.first_silent_at ?? Infinity, endedAt);
  const outage = outages.findLast(([from, to]) => from > beganAt && from < endedAt && endedAt < to + secondsToNoticeLoss);
  if (outage && !finalCut) return recorded < outage[0] + secondsBetweenWords ? recorded : outage[0];
  return lost?.first_silent_at || reason !== coordinatorChanged ? recorded : undefined;
}

// `earlier` are the attempts before `next` that may have run. Where it is not known, the pause counts from the last that did.
function costOf(earlier, next, outages, hasGroups) {
  const lost = earlier.findLast((attempt) => attempt.running_at !== null) ?? earlier[0];
  const struckAt = timeOfLoss(lost, outages);
  const keptUntil = Math.max(next.checkpoint_at ?? 0, lost.running_at ?? lost.began_at);
  const pause = runningAgain(next.running_at - (struckAt ?? keptUntil)) + (struckAt && lost === earlier.at(-1) ? "" : " at most");
  // Groups have checkpoints of their own, and are counted a moment later.
  if (hasGroups && next.group_tasks === null) return pause;
  const groupTasks = next.group_tasks ?? 0;
  if (next.checkpoint === 0 && groupTasks === 0) return `${pause}, from its beginning`;
  const kept = `${pause}, with ${count(next.restored_tasks + groupTasks)} tasks kept`;
  if (lost.final_cut && next.checkpoint_at >= lost.began_at) return `${kept} and nothing to do again`;
  if (!struckAt || groupTasks > 0) return kept;
  // The young cut from which the lost attempt began is gone too.
  if (lost.young_cut && next.checkpoint_at < lost.checkpoint_at)
    return `${kept} and all since its checkpoint of ${duration(struckAt - next.checkpoint_at)} earlier to do again`;
  return `${kept} and the ${duration(Math.max(0, struckAt - keptUntil))} since its checkpoint to do again`;
}

function lossOfGroups(id, { at, running_at: runningAt, groups, because, tasks_kept: kept, tasks_rerun: rerun }) {
  const subject = `job ${id}: ${plural(groups, "group")}`;
  const pause = runningAt === null ? "waiting to run again" : runningAgain(runningAt - at);
  const cost = `${pause}, and the job goes on with ${count(kept)} tasks kept and ${count(rerun)} to do again`;
  return [
    { at, kind: "stop", text: `${subject} stopped: ${because}` },
    { at: runningAt ?? at, kind: "attempt", text: `${subject} ${cost}` },
  ];
}

function recoveriesOf({ id, groups, history = [] }, outages) {
  const event = (at, cost) => (at === null ? [] : [{ at, kind: "attempt", text: `job ${id}: ${cost}` }]);
  const ran = history.filter((attempt) => attempt.running_at !== null || attempt.ended_because === coordinatorChanged);
  return [
    ...ran.slice(1).flatMap((next, index) => event(next.running_at, costOf(ran.slice(0, index + 1), next, outages, groups))),
    ...history.flatMap((attempt) => attempt.group_losses ?? []).flatMap((loss) => lossOfGroups(id, loss)),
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
  const outages = history.outages ?? [];
  const recorded = [
    ...outages.map(([from, to]) => ({ at: from, kind: "coordinator", text: `there was no coordinator for ${duration(to - from)}` })),
    ...[...jobs, ...earlier].flatMap((job) => [...unnotedStopsOf(job, noted), ...recoveriesOf(job, outages)]),
    ...jobs.filter((job) => hasEnded(job) && job.state !== "failed")
      .map((job) => ({ at: job.submitted_at + job.seconds, kind: job.state, text: `job ${job.id}: ${job.state}` })),
    ...failures.map(({ id, at, error }) => ({ at, kind: "failed", text: `job ${id}: failed: ${error}` })),
  ];
  return [...noted, ...recorded.filter(({ at }) => at >= history.since)].sort((left, right) => left.at - right.at).reverse();
}
