// Asks for an overview each second, while the page can be seen.
import { clock } from "./format.js";
import { View, say } from "./view.js";

const pollMilliseconds = 1000;
const patienceMilliseconds = 15000;
const staleMilliseconds = 4000;

const main = document.querySelector("main");
const door = document.getElementById("door");
const view = new View();
const find = document.getElementById("find");
let answeredAt = null;
let page = 0;

// The token comes after the link's '#', which a browser does not send, and then leaves the address bar.
function takeTokenFromLink() {
  if (!location.hash) return;
  sessionStorage.setItem("token", location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
}

function showTrouble(text) {
  main.classList.add("stale");
  say("problem", answeredAt ? `${text}. This is how it stood at ${clock(answeredAt / 1000)}.` : text);
}

// A header may have only ASCII.
function wantedPage() {
  const escaped = (letter) => `\\u${letter.charCodeAt(0).toString(16).padStart(4, "0")}`;
  return JSON.stringify({ find: find.value.trim(), number: page }).replace(/[^ -~]/g, escaped);
}

async function refresh() {
  const token = sessionStorage.getItem("token");
  const headers = { "Troth-Page": wantedPage(), ...(token && { Authorization: `Bearer ${token}` }) };
  const signal = AbortSignal.timeout(patienceMilliseconds);
  const response = await fetch("overview", { headers, signal }).catch(() => null);
  if (!response) return showTrouble("troth dashboard cannot be reached");
  door.hidden = response.status !== 401;
  if (response.status === 401) {
    main.hidden = true;
    return say("problem", token ? "That is not this dashboard's token" : "");
  }
  if (!response.ok) return showTrouble((await response.text()).trim());
  const overview = await response.json();
  if (headers["Troth-Page"] !== wantedPage()) return;
  page = overview.page?.number ?? page;
  answeredAt = Date.now();
  main.hidden = false;
  main.classList.remove("stale");
  say("problem", overview.problem);
  view.show(overview);
}

async function poll() {
  if (!document.hidden) {
    const slow = setTimeout(() => showTrouble("Waiting for the cluster"), staleMilliseconds);
    await refresh().catch((error) => showTrouble(error.message));
    clearTimeout(slow);
  }
  setTimeout(poll, pollMilliseconds);
}

function turnTo(number) {
  page = Math.max(0, number);
  document.getElementById("jobs").parentElement.scrollTop = 0;
  find.scrollIntoView({ block: "nearest" });
  refresh().catch((error) => showTrouble(error.message));
}

find.addEventListener("input", () => turnTo(0));
document.getElementById("newer").addEventListener("click", () => turnTo(page - 1));
document.getElementById("older").addEventListener("click", () => turnTo(page + 1));
door.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", document.getElementById("token").value.trim());
  door.reset();
});
addEventListener("hashchange", takeTokenFromLink);
addEventListener("resize", () => view.redraw());
takeTokenFromLink();
poll();
