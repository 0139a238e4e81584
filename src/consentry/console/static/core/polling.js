// Keeps part of a page current. A hidden tab sends no request.

import { createErrorNotice } from "../components/notices.js";
import { setChildren, tags } from "./dom.js";

const WARNING_DELAY_SECONDS = 5;

function waitForVisibility() {
  return new Promise((resolve) => {
    if (document.hidden) document.addEventListener("visibilitychange", resolve, { once: true });
    else resolve();
  });
}

/**
 * Return an element that shows `render(value)`, and reloads `value` until `signal` aborts.
 * `getDelaySeconds(value)` gives the delay before the next `load()`, or null to stop.
 * `refresh()` on the element reloads at once.
 */
export async function createLiveView({ load, render, getDelaySeconds, signal }) {
  const problem = tags.div();
  const content = tags.div({ class: "stack" });
  let renderedJson;
  let timer;
  let requestNumber = 0;

  function scheduleRefresh(delaySeconds) {
    if (delaySeconds === null) return;
    timer = setTimeout(() => waitForVisibility().then(refresh), delaySeconds * 1000);
  }

  function showValue(value) {
    // Rendering an unchanged value would reset the focus and the text selection.
    const json = JSON.stringify(value);
    if (json !== renderedJson) setChildren(content, render(value));
    renderedJson = json;
    setChildren(problem);
    content.classList.remove("stale");
    scheduleRefresh(getDelaySeconds(value));
  }

  function showProblem(error) {
    setChildren(problem, createErrorNotice(error, "This view is out of date"));
    content.classList.add("stale");
  }

  async function refresh() {
    clearTimeout(timer);
    if (signal.aborted) return;
    const ownNumber = ++requestNumber;
    const message = `${location.host} has not answered within ${WARNING_DELAY_SECONDS} s.`;
    const warningTimer = setTimeout(() => {
      if (ownNumber === requestNumber) showProblem({ code: "unreachable", message });
    }, 1000 * WARNING_DELAY_SECONDS);
    try {
      const value = await load();
      if (ownNumber === requestNumber) showValue(value);
    } catch (error) {
      if (ownNumber !== requestNumber) return;
      showProblem(error);
      scheduleRefresh(3);
    } finally {
      clearTimeout(warningTimer);
    }
  }

  showValue(await load());
  return Object.assign(tags.div({ class: "stack" }, problem, content), { refresh });
}
