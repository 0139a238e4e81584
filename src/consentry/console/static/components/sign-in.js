// The sign-in form: OIDC if the node has a provider, and an API token.

import { setChildren, tags } from "../core/dom.js";
import { callApi, loadUser, startOidcSignIn, storeToken } from "../core/session.js";
import { createField, createForm } from "./forms.js";
import { createErrorNotice, createNotice } from "./notices.js";

const { button, div, h1, img, input, main, p, span, strong } = tags;

export function createBrand(member) {
  return div(
    { class: "brand" },
    img({ src: "/console/styles/logo.svg", alt: "" }),
    div(strong("Consentry"), span({ class: "muted" }, member)),
  );
}

/** `previousError` is why the stored token was not accepted, or null. */
export async function createSignInForm(previousError, suggestedToken, onSignedIn) {
  const options = await callApi("GET", "sign-in/options");
  const problem = div(previousError && createErrorNotice(previousError, "Sign in again"));

  async function submitToken({ token }) {
    setChildren(problem);
    storeToken(token.trim(), false);
    await loadUser();
    onSignedIn();
  }

  const tokenInput = input({
    name: "token",
    type: "password",
    required: true,
    autocomplete: "off",
    pattern: "\\s*[!-~]+\\s*",
    autofocus: !options.has_oidc,
  });
  tokenInput.value = suggestedToken ?? "";
  return main(
    { class: "sign-in" },
    div(
      { class: "card stack" },
      createBrand(options.member),
      h1("Sign in"),
      problem,
      suggestedToken &&
        createNotice(
          "info",
          "The link filled in a token.",
          "Continue only if you created the link.",
        ),
      options.has_oidc && [
        button({ class: "primary", onclick: startOidcSignIn }, "Continue with single sign-on"),
        p({ class: "muted" }, "Or use an API token."),
      ],
      createForm(
        submitToken,
        createField(
          "API token",
          tokenInput,
          "The token in your profile file. It is kept in this tab only.",
        ),
        button({ class: options.has_oidc ? null : "primary" }, "Sign in"),
      ),
    ),
  );
}
