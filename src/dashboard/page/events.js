// What has happened, from the keepers' notes and the jobs' own records.
import { count, duration, listed } from "./format.js";

const hasEnded = (job) => ["done", "failed", "cancelled"].includes(job.state);

function notedEvent({ at, unseen_since: since, kind, subjects, count: total, text }) {
  if (kind === "attempt" || kind === "stop") return { at, kind, text: `job ${subjects[0]}: ${text}` };
  const what = `${listed(subjects, total)} ${text}`;
  return since ? { at: since, kind, text: `${what}, then or in the ${duration(at - since)} without a coordinator` } : { at, kind, text: what };
}

// `lost` is the last attempt before `next` that ran.
function costOf(lost, next) {
  const struckAt = Math.min(lost.lost?.first_silent_at ?? Infinity, lost.ended_at);
  const keptUntil = Math.max(next.checkpoint_at ?? 0, lost.running_at ?? lost.began_at);
  const pause = `running again after ${duration(Math.max(0, next.running_at - struckAt))}`;
  if (next.checkpoint === 0) return `${pause}, from its beginning`;
  return `${pause}, with ${count(next.restored_tasks)} tasks kept and the ${duration(Math.max(0, struckAt - keptUntil))} since its checkpoint to do again`;
}

function recoveriesOf({ id, history = [] }) {
  const ran = history.filter((attempt) => attempt.running_at !== null || attempt.ended_because === "the coordinator changed");
  return ran.slice(1).flatMap((next, index) => (
    next.running_at === null ? [] : [{ at: next.running_at, kind: "attempt", text: `job ${id}: ${costOf(ran[index], next)}` }]));
}

// No keeper hears of an attempt's end if the coordinator ends with it.
function unnotedStopsOf({ id, history = [] }, noted) {
  return history.filter(({ ended_because: reason }) => reason !== null && !reason.startsWith("the job is ")).flatMap((attempt) => {
    const opening = `job ${id}: attempt ${attempt.attempt} stopped: `;
    if (noted.some(({ at, text }) => at >= attempt.began_at && text.startsWith(opening))) return [];
    const loss = attempt.lost ? `, and ${listed(attempt.lost.names, attempt.lost.count)} had been lost` : "";
    return [{ at: attempt.ended_at, kind: "stop", text: opening + attempt.ended_because + loss }];
  });
}

// Newest first.
export function eventsOf({ history, jobs, failures = [] }) {
  const noted = history.events.map(notedEvent);
  const recorded = [
    ...jobs.flatMap((job) => [...unnotedStopsOf(job, noted), ...recoveriesOf(job)]),
    ...jobs.filter((job) => hasEnded(job) && job.state !== "failed")
      .map((job) => ({ at: job.submitted_at + job.seconds, kind: job.state, text: `job ${job.id}: ${job.state}` })),
    ...failures.map(({ id, at, error }) => ({ at, kind: "failed", text: `job ${id}: failed: ${error}` })),
  ];
  return [...noted, ...recorded.filter(({ at }) => at >= history.since)].sort((left, right) => left.at - right.at).reverse();
}
