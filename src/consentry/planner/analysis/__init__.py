"""Properties of bound relations and expressions."""
