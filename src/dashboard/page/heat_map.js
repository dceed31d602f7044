// A cell for each node, in a block for each machine, as large as the room allows.
import { addTip, colour, freshPen, write } from "./canvas.js";
import { bytes, count, exact, greatest, onDisk, percent, roundUp, wayOut } from "./format.js";

// `key` is a list of a machine's activity. A scale without a `top` follows the data.
export const measures = {
  "Busy": { key: "busy_percent", show: percent, top: 100 },
  "Tasks/s": { key: "task_rate", show: count },
  "Ready tasks": { key: "ready", show: count },
  "Memory": { key: "memory_percent", show: percent, top: 100 },
};

const largestCell = 84;
const smallestCell = 3;
const mostNamedMachines = 100; // with more, only the first of each line is named
const nameHeight = 15;
const nameWidth = 52;

// Lays the blocks out like words, each with `rows` rows of cells.
function flow(machines, width, cell, rows) {
  const named = machines.length <= mostNamedMachines;
  const gap = named ? 8 : machines.some((machine) => machine.nodes > 1) ? 3 : 0;
  const margin = named ? 0 : nameWidth;
  const above = named ? nameHeight : 0;
  const blocks = [];
  let [x, y] = [margin, above];
  for (const machine of machines) {
    const columns = Math.ceil(machine.nodes / rows);
    const span = Math.max(columns * cell, named ? nameWidth : 0);
    if (margin + span > width) return { height: Infinity };
    if (x + span > width) [x, y] = [margin, y + rows * cell + gap + above];
    blocks.push({ machine, x, y, columns, span });
    x += span + gap;
  }
  return { blocks, cell, rows, named, height: y + rows * cell };
}

function arrange(machines, width) {
  const most = greatest(machines.map((machine) => machine.nodes));
  // Blocks with no hole come first, and then the squarest.
  const awkwardness = (rows) => (most % rows === 0 ? 0 : 1) + Math.abs(Math.log((rows * rows) / most + 1e-9) + 0.1) / 3;
  const shapes = Array.from({ length: Math.min(most, 200) }, (_, index) => index + 1)
    .filter((rows) => Math.ceil(most / rows) * (rows - 1) < most)
    .sort((left, right) => awkwardness(left) - awkwardness(right));
  const area = machines.reduce((total, machine) => total + machine.nodes, 0);
  const room = Math.min(330, 210 + area / 10); // pixels of height, unless cells would be too small to see
  for (let cell = Math.min(largestCell, Math.ceil(Math.sqrt((width * room) / area)) + smallestCell); ; --cell) {
    const layouts = shapes.map((rows) => flow(machines, width, cell, rows));
    const fitting = layouts.find((layout) => layout.height <= room);
    if (fitting) return fitting;
    if (cell <= smallestCell) return layouts.sort((left, right) => left.height - right.height)[0];
  }
}

// Returns the colour for a share from 0 to 1.
function shader() {
  const stops = ["cold", "warm", "hot"].map((name) => colour(name).match(/\w\w/g).map((hex) => parseInt(hex, 16)));
  return (share) => {
    const position = Math.min(share, 1) * 2;
    const [from, to] = position < 1 ? stops : stops.slice(1);
    const part = position < 1 ? position : position - 1;
    return `rgb(${from.map((channel, index) => Math.round(channel + (to[index] - channel) * part))})`;
  };
}

// Host names differ at their start, and numbered names at their end.
function shortened(pen, name, width) {
  const letters = [...(pen.measureText(name).width > width && /^[a-z]/i.test(name) ? name.split(".")[0] : name)];
  let text = letters.join("");
  while (pen.measureText(text).width > width && letters.shift()) text = `…${letters.join("")}`;
  return text;
}

const isIdle = (machine) => machine.state === "up" && machine.jobs?.length === 0;

function describeNode(machine, node) {
  const { name, state, activity } = machine;
  if (state !== "up") return `${name} is ${state}`;
  if (machine.retiring) return `${name} is ${wayOut(machine)}${machine.draining ? `: ${machine.draining}` : ""}`;
  if (!activity) return `${name} ${machine.sitting_out ? "sits out after a failure" : isIdle(machine) ? "is idle" : "has given no reading"}`;
  const busy = activity.busy_percent[node];
  return [
    `${name}, node ${activity.first_node + node} of job ${activity.job}`,
    `${busy < 0 ? "" : `${percent(busy)} busy, `}${count(activity.task_rate[node])} tasks/s, ${exact(activity.ready[node])} ready`,
    `${name} uses ${bytes(activity.memory_bytes)} of ${bytes(activity.budget_bytes)}${onDisk(activity.cold_bytes)}`,
  ].join("\n");
}

export class HeatMap {
  #canvas;
  #layout = null;
  #refreshTip;

  constructor(canvas) {
    this.#canvas = canvas;
    this.#refreshTip = addTip(canvas, (x, y) => this.#describe(x, y));
  }

  // Returns the words for the legend.
  draw(machines, { key, show, top }) {
    const anyWorks = machines.some((machine) => machine.activity);
    const readings = machines
      .flatMap((machine) => (machine.activity?.[key] ?? Array(isIdle(machine) && anyWorks ? machine.nodes : 0).fill(0))
        .map((value) => ({ name: machine.name, value })))
      .filter(({ value }) => value >= 0)
      .sort((left, right) => left.value - right.value);
    // One outlier must not wash out all the others.
    const high = readings[Math.ceil((readings.length - 1) * 0.99)]?.value ?? 0;
    // Where nodes share cores, or memory is ample, a scale to 100% would show nothing.
    if (!top || (high > 0 && high < 20)) top = Math.max(10, roundUp(high));

    this.#layout = arrange(machines, this.#canvas.clientWidth);
    const pen = freshPen(this.#canvas, this.#layout.height);
    const palette = { shade: shader(), down: colour("bad"), suspect: colour("warn"), line: colour("line") };
    for (const block of this.#layout.blocks) this.#drawBlock(pen, block, palette, { key, show, top });
    this.#drawNames(pen);
    this.#refreshTip();

    const [least, median, most] = [0, readings.length >> 1, -1].map((index) => readings.at(index));
    return {
      top: show(top) + (most?.value > top ? " or more" : ""),
      spread: readings.length < 2 ? "" :
        `least ${show(least.value)} on ${least.name}, median ${show(median.value)}, most ${show(most.value)} on ${most.name}`,
    };
  }

  #drawBlock(pen, { machine, x, y, columns }, palette, { key, show, top }) {
    const { cell } = this.#layout;
    const side = cell - (cell >= 24 ? 2 : cell >= 5 ? 1 : 0);
    const alarm = { down: palette.down, suspect: palette.suspect }[machine.state];
    for (let node = 0; node < machine.nodes; ++node) {
      const [left, upper] = [x + (node % columns) * cell, y + Math.floor(node / columns) * cell];
      const value = machine.activity?.[key][node] ?? -1;
      if (!alarm && value < 0) {
        pen.strokeStyle = palette.line;
        pen.strokeRect(left + 0.5, upper + 0.5, side - 1, side - 1);
        if (cell >= 44 && isIdle(machine)) write(pen, machine.retiring ? wayOut(machine) : "idle", left + side / 2, upper + side / 2, { align: "center" });
        continue;
      }
      pen.fillStyle = alarm ?? palette.shade(value / top);
      pen.fillRect(left, upper, side, side);
      if (cell < 44) continue;
      const ink = alarm || value > top * 0.62 ? "card" : "text";
      write(pen, alarm ? machine.state : show(value), left + side / 2, upper + side / 2, { align: "center", ink });
    }
  }

  #drawNames(pen) {
    const { blocks, named, rows, cell } = this.#layout;
    let lastY = -nameHeight;
    for (const { machine, x, y, span } of blocks) {
      if (named) {
        write(pen, shortened(pen, machine.name, span), x, y - nameHeight / 2, { ink: machine.state === "down" ? "bad" : "quiet" });
      } else if (y >= lastY + nameHeight) {
        write(pen, shortened(pen, machine.name, nameWidth - 6), x - 6, y + Math.max(6, (rows * cell) / 2), { align: "right" });
        lastY = y;
      }
    }
  }

  #describe(x, y) {
    const { blocks = [], cell } = this.#layout ?? {};
    for (const block of blocks) {
      const [column, row] = [Math.floor((x - block.x) / cell), Math.floor((y - block.y) / cell)];
      const node = row * block.columns + column;
      if (column >= 0 && column < block.columns && row >= 0 && node < block.machine.nodes) return describeNode(block.machine, node);
    }
    return "";
  }
}
