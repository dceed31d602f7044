// Numbers and times as people read them.

function withUnit(value, step, units) {
  let unit = 0;
  for (; value >= 999.5 && unit < units.length - 1; ++unit) value /= step;
  return (unit === 0 ? Math.round(value) : Number(value.toPrecision(3))) + units[unit];
}

export const count = (value) => withUnit(value, 1000, ["", " k", " M", " G", " T"]);
export const bytes = (value) => withUnit(value, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);
export const percent = (value) => `${Math.round(value)}%`;
export const exact = (value) => value.toLocaleString("en");
export const plural = (value, noun) => `${exact(value)} ${noun}${value === 1 ? "" : "s"}`;
export const clock = (seconds) => new Date(seconds * 1000).toLocaleTimeString("en-GB");
export const day = (seconds) => new Date(seconds * 1000).toLocaleDateString("en-GB", { day: "numeric", month: "short" });
export const moment = (seconds, now) => (day(seconds) === day(now) ? clock(seconds) : `${day(seconds)} ${clock(seconds)}`);

export function duration(seconds) {
  if (seconds < 60) return `${seconds.toFixed(1)} s`;
  const minutes = Math.floor(seconds / 60);
  return minutes < 60 ? `${minutes} min ${Math.floor(seconds % 60)} s` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export const sum = (values) => values.reduce((total, value) => total + value, 0);
export const greatest = (values) => values.reduce((most, value) => Math.max(most, value), 0);

// A round number of `step`s to some power, no less than `value`, for the top of a scale.
export function roundUp(value, step = 1000) {
  const unit = step ** Math.floor(Math.log(Math.max(value, 1)) / Math.log(step));
  return unit * [1, 2, 3, 4, 6, 8, 10, 15, 20, 30, 40, 60, 80, 100, 150, 200, 300, 400, 600, 800, step].find((top) => top * unit >= value);
}

export function listed(names, total) {
  return names.join(", ") + (total > names.length ? ` and ${exact(total - names.length)} more` : "");
}

export const onDisk = (cold) => (cold > 0 ? `, and ${bytes(cold)} on disk` : "");

// Of a machine that is leaving.
export const wayOut = ({ draining }) => (draining === null ? "retiring" : "draining");
