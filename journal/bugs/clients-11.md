# clients-11: a resume within the window was refused once other sessions had been busy

Status: fixed, with history-10, within a bound on the gateway's memory.

Found by: a model tester.

Symptom: After 14 sessions had each read 4 MiB, a resume that needed 13 KiB got Login Rejected `S`.

Cause: Above 48 MiB in all, whichever session started a block discarded all of its own history, while idle sessions kept
theirs.

Fix: The gateway trims the largest histories to an equal share of 36 MiB, idle ones too. A full window for each of
15,000 sessions would take 60 GB, so the bound stays, and the manual now states it.

Test: `SessionTest.IdleHistoriesDoNotShrinkTheResumeWindowOfOthers`; without the fix the resume is rejected.

Cost: While the limit applies, the gateway sorts its sessions' sizes once a second, or every 10 ms while it is exceeded.
