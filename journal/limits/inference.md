# Exact results allow inference

No promise excludes these four, and docs/policy.md lists them. The results are exact, and these follow from that.

| Inference | Why no check removes it |
|---|---|
| Subtracting two results | Totals over 50 and over 51 customers are each valid. Refusing the second needs every earlier group of every colluding recipient, and that refusal is itself an answer |
| Padding a group with known values | What an analyst knows is not in any table |
| Probing with a filter | An exact count over 50 known customers and the target answers the same question as a refusal |
| Timing | A run's duration depends on its rows. Hiding it means padding every run to its worst case |

Noise with a budget per subject would bound the first three. It is a new feature, and breaks the promise that a result equals that of
one database.
