// Asks the server that sent this page, and believes no other: anybody may take its port while it is stopped.
import { page } from "./key.js";

const encoder = new TextEncoder();

function hex(bytes) {
  return Array.from(new Uint8Array(bytes), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

export async function sign(...parts) {
  const hmac = { name: "HMAC", hash: "SHA-256" };
  const key = await crypto.subtle.importKey("raw", encoder.encode(page.key), hmac, false, ["sign"]);
  return hex(await crypto.subtle.sign("HMAC", key, await new Blob(parts).arrayBuffer()));
}

// Returns null if nothing answers. A keeper gives no key, since it has TLS, and a browser signs only for
// localhost or HTTPS.
export async function ask(path, token, signal) {
  const send = (headers) => fetch(path, { headers, signal }).catch(() => null);
  if (!page || !crypto.subtle) return send(token ? { Authorization: `Bearer ${token}` } : {});
  const challenge = `${page.id}.${hex(crypto.getRandomValues(new Uint8Array(16)))}`;
  const proof = await sign(`token ${challenge} ${token ?? ""}`);
  const response = await send({ Authorization: `Page ${proof}`, "Troth-Challenge": challenge });
  if (!response) return null;
  const signature = await sign(`answer ${challenge} ${response.status} `, await response.clone().arrayBuffer());
  if (response.headers.get("Troth-Signature") === signature) return response;
  if (response.status >= 500) return null; // as from a proxy with nothing behind it
  throw new Error("Another server has this port. Reload only once your troth dashboard has it again");
}
