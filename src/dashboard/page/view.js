// Puts an overview on the page. Text from the cluster only ever goes into textContent or onto a canvas.
import { eventsOf } from "./events.js";
import { bytes, count, duration, exact, listed, moment, onDisk, percent, plural, sum, wayOut } from "./format.js";
import { HeatMap, measures } from "./heat_map.js";
import { Timeline, periods } from "./timeline.js";

const element = (id) => document.getElementById(id);

// Text that has not changed is left alone, so that it can be selected and copied.
function setText(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

export const say = (id, text) => setText(element(id), text);

// A row is a list of cells, and a cell is [text, class, a second line].
function fillTable(id, rows, otherwise) {
  const body = element(id).tBodies[0];
  element(id).tHead?.toggleAttribute("hidden", rows.length === 0);
  if (rows.length === 0) rows = [[[otherwise, "text quiet"]]];
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach((cells, index) => {
    const row = body.rows[index] ?? body.insertRow();
    while (row.cells.length > cells.length) row.deleteCell(-1);
    cells.forEach(([text, style = "", below = ""], column) => {
      const cell = row.cells[column] ?? row.insertCell();
      if (!cell.firstChild) cell.append(document.createElement("span"), document.createElement("small"));
      cell.className = style;
      cell.dataset.heading = text ? element(id).tHead?.rows[0].cells[column].textContent ?? "" : "";
      if (style === "bar") cell.style.setProperty("--share", text);
      setText(cell.firstChild, text);
      setText(cell.lastChild, below);
    });
  });
}

// Makes a button for each key of `choices`. Returns a function that gives the chosen value.
function addChoice(id, choices, onChange) {
  const names = Object.keys(choices);
  let chosen = names.includes(sessionStorage.getItem(id)) ? sessionStorage.getItem(id) : names[0];
  for (const name of names) {
    const button = element(id).appendChild(document.createElement("button"));
    button.textContent = name;
    button.ariaPressed = name === chosen;
    button.addEventListener("click", () => {
      sessionStorage.setItem(id, (chosen = name));
      for (const each of element(id).children) each.ariaPressed = each === button;
      onChange();
    });
  }
  return () => choices[chosen];
}

function showFigures({ coordinator, jobs, job_counts: counts }, machines) {
  const working = machines.filter((machine) => machine.activity);
  const total = (read) => sum(working.map((machine) => read(machine.activity, machine)));
  const ofJobs = (key) => sum(jobs.map((job) => job[key] ?? 0));
  const figure = (id, value, detail) => {
    say(id, value);
    say(`${id}-detail`, detail);
  };
  if (coordinator === null) {
    for (const id of ["rate", "busy", "memory", "running"]) figure(id, "?", "not known");
    element("machines").className = "bad";
    return figure("machines", `? of ${exact(machines.length)}`, `${machines.find(({ state }) => state !== "unknown").name} answers`);
  }
  figure("rate", count(total((each) => sum(each.task_rate))), `${count(ofJobs("tasks_ready"))} ready, ${count(ofJobs("tasks_waiting"))} waiting`);

  // Machines that run no job count as idle.
  const present = machines.filter((machine) => machine.activity || machine.state === "up");
  const workers = sum(present.map((machine) => machine.nodes * machine.workers));
  const known = workers > 0 && working.every(({ activity }) => activity.busy_percent[0] >= 0);
  figure("busy", known ? percent(total((each, machine) => sum(each.busy_percent) * machine.workers) / workers) : "–",
         `of ${exact(workers)}, in ${plural(sum(present.map((machine) => machine.nodes)), "node")}`);

  const budget = total((each) => each.budget_bytes);
  figure("memory", bytes(total((each) => each.memory_bytes)), budget > 0 ? `of ${bytes(budget)}${onDisk(total((each) => each.cold_bytes))}` : "none in use");

  const absent = machines.filter((machine) => machine.state !== "up").map((machine) => `${machine.name} ${machine.state}`);
  const leaving = machines.filter((machine) => machine.state === "up" && machine.retiring);
  const notable = [...absent, ...leaving.map((machine) => `${machine.name} ${wayOut(machine)}`)];
  figure("machines", `${exact(machines.length - absent.length)} of ${exact(machines.length)}`, listed(notable.slice(0, 2), notable.length) || "all answer");
  element("machines").className = machines.some(({ state }) => state !== "up" && state !== "drained") ? "bad" : "";

  const others = ["queued", "held", "done", "failed", "cancelled"].filter((state) => counts[state] > 0);
  figure("running", exact(counts.running), others.map((state) => `${exact(counts[state])} ${state}`).join(", ") || "no others");
}

function progressOf({ progress, seconds_left: left }) {
  if (typeof progress !== "number") return [""];
  return [percent(Math.floor(progress * 100)), "bar", typeof left === "number" ? `about ${duration(Math.ceil(left)).replace(".0", "")} left` : ""];
}

function groupsOf({ groups }) {
  if (!groups) return "";
  if (groups.given_up) return "its groups were given up";
  const counts = { running: groups.running, restarted: groups.restarts, moved: groups.moved };
  const others = Object.entries(counts).filter(([, number]) => number > 0).map(([what, number]) => `, ${exact(number)} ${what}`);
  return `${exact(groups.done)} of ${plural(groups.done + groups.left, "group")} done${others.join("")}`;
}

function showJobs({ activity }, { jobs, matches, number: page, pages }, otherwise) {
  const number = (value, show) => [value === undefined ? "" : show(value), "number"];
  const rateOf = (job) => sum(activity.machines.filter((each) => each.job === job.id).map((each) => sum(each.task_rate)));
  fillTable("jobs", jobs.map((job) => [
    [job.id, "name"],
    [job.state, job.state],
    progressOf(job),
    [`${job.program} ${job.arguments}`, "text", job.error || [groupsOf(job), job.waiting || job.note || job.advice].filter(Boolean).join("; ")],
    number(job.seconds, duration),
    [...number(job.tasks, count), job.tasks_rerun > 0 ? `${count(job.tasks_rerun)} twice` : ""],
    number(job.state === "running" && activity ? rateOf(job) : undefined, count),
    number(job.memory_bytes || job.peak_bytes || undefined, bytes),
    number(job.machines, exact),
    number(job.attempts, exact),
    number(job.checkpoints, exact),
  ]), otherwise);
  say("page", pages > 1 ? `${plural(matches, "job")}, page ${exact(page + 1)} of ${exact(pages)}` : "");
  element("newer").hidden = element("older").hidden = pages === 1;
  element("newer").disabled = page === 0;
  element("older").disabled = page + 1 === pages;
}

function withoutTemplates(name) {
  const shorter = name.replace(/(?<=\w)<[^<>]*>/g, "");
  return shorter === name ? name : withoutTemplates(shorter);
}

function showHotPromises({ activity, job_counts: counts, coordinator }) {
  if (coordinator === null) return fillTable("hot", [], "They are not known without a coordinator.");
  fillTable("hot", activity.hot.map(({ job, id, label, maker, readers, set }) => [
    [exact(readers), "number"],
    [
      label || withoutTemplates(maker) || `unnamed, ${id}`,
      "text",
      [label && withoutTemplates(maker), counts.running > 1 && `job ${job}`].filter(Boolean).join(", "),
    ],
    set ? ["set", "quiet"] : ["unset"],
  ]), "No promise has many readers now.");
}

export class View {
  #overview = null;
  #lastPage = null; // that a coordinator gave, and when
  #nodeCounts = new Map(); // a new coordinator does not know them for machines that are down
  #timeline = new Timeline(element("timeline"));
  #heatMap = new HeatMap(element("heat-map"));
  #period = addChoice("periods", periods, () => this.redraw());
  #measure = addChoice("measures", measures, () => this.redraw());

  show(overview) {
    this.#overview = overview;
    if (overview.page) this.#lastPage = { ...overview.page, at: overview.now };
    this.redraw();
  }

  redraw() {
    const overview = this.#overview;
    if (!overview || !element("timeline").clientWidth) return;
    const { now, history } = overview;
    const machines = this.#machines();
    const events = eventsOf(overview);
    say("coordinator", overview.coordinator === null ? "no coordinator" : `coordinator ${overview.coordinator}`);
    showFigures(overview, machines);
    this.#showJobs();
    const diagnosis = overview.diagnosis ?? [];
    element("diagnosis").parentElement.hidden = diagnosis.length === 0;
    say("diagnosed", diagnosis.length > 0 ? `in ${overview.page.jobs[0].id}; search for another job to see its own` : "");
    say("diagnosis", diagnosis.join("\n"));
    showHotPromises(overview);
    say("since", history.since ? `since ${moment(history.since, now)}` : "");
    fillTable("events", events.map(({ at, kind, text }) => [[moment(at, now), "quiet"], [text, `text ${kind}`]]), "Nothing has happened yet.");
    this.#timeline.draw(overview, events, this.#period());
    const legend = this.#heatMap.draw(machines, this.#measure());
    say("scale-top", legend.top);
    say("spread", legend.spread);
  }

  #showJobs() {
    const { page, jobs, now } = this.#overview;
    if (page) return showJobs(this.#overview, page, element("find").value ? "No job has that text." : "No job has been submitted.");
    const text = element("find").value.trim().toUpperCase();
    const mentions = (job) => [job.id, job.state, `${job.program} ${job.arguments}`, job.error].join("\n").toUpperCase().includes(text);
    showJobs({}, { jobs: (this.#lastPage?.jobs ?? jobs).filter(mentions), number: 0, pages: 1 }, "Jobs cannot be listed until there is a coordinator.");
    say("page", this.#lastPage ? `as they stood at ${moment(this.#lastPage.at, now)}` : "only those that were running are known");
  }

  #machines() {
    const activities = new Map(this.#overview.activity.machines.map((activity) => [activity.machine, activity]));
    const drained = new Set(this.#overview.history.drained);
    return this.#overview.machines.map((machine) => {
      const activity = activities.get(machine.name);
      if (machine.state === "up") this.#nodeCounts.set(machine.name, machine.nodes);
      const nodes = activity?.ready.length ?? this.#nodeCounts.get(machine.name) ?? machine.nodes ?? 1;
      const state = machine.state !== "up" && drained.has(machine.name) ? "drained" : machine.state;
      return { workers: 1, ...machine, state, nodes, activity };
    });
  }
}
