// Asks for an overview each second, while the page can be seen.
import { clock } from "./format.js";
import { View, say } from "./view.js";

const pollMilliseconds = 1000;
const patienceMilliseconds = 15000;
const staleMilliseconds = 4000;

const main = document.querySelector("main");
const door = document.getElementById("door");
const view = new View();
let answeredAt = null;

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

async function refresh() {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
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

door.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", document.getElementById("token").value.trim());
  door.reset();
});
addEventListener("hashchange", takeTokenFromLink);
addEventListener("resize", () => view.redraw());
takeTokenFromLink();
poll();
