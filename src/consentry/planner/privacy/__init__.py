"""Safe forms and the checks of group sizes."""
