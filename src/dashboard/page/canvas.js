// What the two pictures share.

export const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

// Clears the canvas, and returns a pen that draws on it in CSS pixels.
export function freshPen(canvas, height) {
  canvas.style.height = `${height}px`;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "11px system-ui, sans-serif";
  pen.textBaseline = "middle";
  return pen;
}

export function write(pen, text, x, y, { align = "left", ink = "quiet" } = {}) {
  pen.fillStyle = colour(ink);
  pen.textAlign = align;
  pen.fillText(text, x, y);
}

// Shows what `describe(x, y)` returns beside the pointer. Call the result after each drawing.
export function addTip(canvas, describe) {
  const tip = document.getElementById("tip");
  let pointer = null;
  const refresh = () => {
    if (!pointer) return;
    tip.textContent = describe(pointer.offsetX, pointer.offsetY);
    tip.hidden = !tip.textContent;
    tip.style.left = `${Math.max(0, Math.min(pointer.clientX + 14, innerWidth - tip.offsetWidth - 20))}px`;
    tip.style.top = `${Math.min(pointer.clientY + 14, innerHeight - tip.offsetHeight)}px`;
  };
  const point = ({ offsetX, offsetY, clientX, clientY }) => {
    pointer = { offsetX, offsetY, clientX, clientY };
    refresh();
  };
  const leave = () => {
    if (pointer) tip.hidden = true;
    pointer = null;
  };
  canvas.addEventListener("pointermove", point);
  canvas.addEventListener("pointerdown", point);
  // A finger leaves as it is lifted, so its tip stays until the next touch or scroll.
  canvas.addEventListener("pointerleave", ({ pointerType }) => pointerType === "touch" || leave());
  for (const type of ["pointerdown", "scroll"]) addEventListener(type, leave, { capture: true });
  return refresh;
}
