# A small flood can pass for its victim

Open. A follow-up of leads, which a model ran, found it in the regulator's simulation. A flood of under 100 callers that is taken for the victim is never found out,
and the application beside it stays slow. [Two lower thresholds were tried](../leads-of-the-gateway.md#the-small-flood), and neither cured it.
