// Entry point: sign-in, then the navigation and the router.

import { receiveDraft } from "../components/draft.js";
import { createActionButton } from "../components/forms.js";
import { createBrand, createSignInForm } from "../components/sign-in.js";
import { setChildren, tags } from "./dom.js";
import { preloadPages, renderRoute } from "./router.js";
import { ROUTES } from "./routes.js";
import {
  getToken,
  hasRole,
  loadUser,
  session,
  signOut,
  storeTokenFromUrl,
  takeSuggestedToken,
} from "./session.js";

const { a, aside, button, div, main, nav, option, p, select, span, strong } = tags;

function createNavigation() {
  const routes = ROUTES.filter((route) => !route.roles || hasRole(...route.roles));
  return nav(
    { "aria-label": "Pages" },
    [...Map.groupBy(routes, (route) => route.section)].map(([section, items]) =>
      div(
        p({ class: "eyebrow" }, section),
        items.map((route) => a({ href: `#/${route.path}` }, route.label)),
      ),
    ),
  );
}

function applyTheme() {
  document.documentElement.dataset.theme = localStorage.getItem("theme") ?? "system";
}

function createThemeSelector() {
  function storeTheme(event) {
    localStorage.setItem("theme", event.target.value);
    applyTheme();
  }
  const { theme } = document.documentElement.dataset;
  const labels = { system: "Auto", light: "Light", dark: "Dark" };
  return select(
    { "aria-label": "Theme", onchange: storeTheme },
    Object.entries(labels).map(([value, label]) =>
      option({ value, selected: value === theme }, label),
    ),
  );
}

function showConsole() {
  const content = main({ tabindex: -1, class: "stack" });
  const navigation = createNavigation();
  const account = div(
    { class: "account" },
    div(
      strong(session.name),
      span({ class: "muted" }, `Role: ${session.roles.join(", ") || "unknown"}`),
    ),
    div({ class: "row fill" }, createThemeSelector(), createActionButton("Sign out", signOut)),
  );
  setChildren(
    document.body,
    button({ class: "skip-link", onclick: () => content.focus() }, "Skip to content"),
    div({ class: "shell" }, aside(createBrand(session.member), navigation, account), content),
  );
  addEventListener("hashchange", () => renderRoute(content, navigation));
  renderRoute(content, navigation).then(preloadPages);
}

async function startConsole() {
  applyTheme();
  receiveDraft();
  addEventListener("hashchange", receiveDraft);
  storeTokenFromUrl();
  addEventListener("hashchange", () => storeTokenFromUrl() && location.reload());
  let signInError = null;
  const suggestedToken = takeSuggestedToken();
  if (getToken() && !suggestedToken) await loadUser().catch((error) => (signInError = error));
  if (session.name) showConsole();
  else setChildren(document.body, await createSignInForm(signInError, suggestedToken, showConsole));
}

startConsole();
