// Renders the page that the URL fragment names.

import { createActionButton } from "../components/forms.js";
import { createHoldNotice } from "../components/hold.js";
import { createEmptyState, createErrorNotice, createSpinner } from "../components/notices.js";
import { setChildren, tags } from "./dom.js";
import { throwTransferError } from "./http.js";
import { HOME_PATHS, ROUTES } from "./routes.js";
import { callApi, hasRole } from "./session.js";

const { div } = tags;

let pageController = new AbortController();

/** Navigate to `fragment`, and render it again if it is the current page. */
export function openRoute(fragment) {
  if (location.hash === fragment) dispatchEvent(new HashChangeEvent("hashchange"));
  else location.hash = fragment;
}

export function reloadRoute() {
  openRoute(location.hash);
}

function parseRoute() {
  const [, path, id, query] = location.hash.match(/^#\/([^/?]*)\/?([^?]*)(.*)/) ?? [];
  const homePath = HOME_PATHS[Object.keys(HOME_PATHS).find((role) => hasRole(role))];
  const route = ROUTES.find((item) => item.path === (path || homePath || "health"));
  return { route, id, query: Object.fromEntries(new URLSearchParams(query)) };
}

/** A request for a module cannot be hedged, so a later navigation should need none. */
export function preloadPages() {
  const routes = ROUTES.filter((route) => !route.roles || hasRole(...route.roles));
  for (const name of routes.flatMap((route) => [route.path, route.itemModule ?? []]).flat())
    import(`../pages/${name}.js`).catch(console.warn);
}

async function createContent({ route, id, query }, signal) {
  const moduleName = id ? route?.itemModule : route?.path;
  if (!moduleName) return createEmptyState("No such page", "Choose a page from the navigation.");
  try {
    const { renderPage } = await import(`../pages/${moduleName}.js`).catch(throwTransferError);
    return await renderPage({ id: id && decodeURIComponent(id), query, signal });
  } catch (error) {
    // A browser repeats a failed import only after a reload, which needs a node that answers.
    const reloadPage = () => callApi("GET", "health/live").then(() => location.reload());
    const retry = div(createActionButton("Try again", reloadPage));
    return [createErrorNotice(error, "The page could not be loaded"), retry];
  }
}

export async function renderRoute(main, navigation) {
  pageController.abort();
  pageController = new AbortController();
  const { signal } = pageController;
  const target = parseRoute();
  for (const link of navigation.querySelectorAll("a")) {
    link.ariaCurrent = link.hash === `#/${target.route?.path}` ? "page" : null;
  }
  main.ariaBusy = "true";
  setChildren(main, createSpinner("Loading"));
  const [notice, content] = await Promise.all([
    createHoldNotice(signal),
    createContent(target, signal),
  ]);
  if (signal.aborted) return;
  setChildren(main, notice, content);
  main.ariaBusy = "false";
  document.title = `${target.route?.label ?? "Not found"} · Consentry`;
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
}
