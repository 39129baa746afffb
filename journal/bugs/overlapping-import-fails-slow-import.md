# An overlapping import failed a slow one

Found by a model that tested the guard of imported roots as a user would, with a script of this name.

A batch took 35 s to embed while another folder of its root was imported. It was refused as stale and never repeated,
because the clients counted their time for repeats from the start of the call.

The Go and Python clients now count from the first such refusal, and always repeat three times. Test: `TestASlowWriteThatIsOvertakenIsRepeated`.
A write that is overtaken for ever takes longer to fail.
