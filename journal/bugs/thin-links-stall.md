# A thin or lossy link held up every job

- **Found by** a model running fault campaigns.
- **Showed as** a job's start held for 41 s by 40% loss, and 82 s lost to a coordinator on 1 Mbit/s.
- **Cause.** Such a link still carries heartbeats, and passed a check of a few kilobytes. A machine was examined only after the coordinator's own call to it failed.
- **Fix.** A check also times a megabyte. The coordinator examines a machine that lags at a start or a copy, the sources of a failed fetch and both ends of a complaint, and looks at one link of a running job each second. A copy to a machine that is given up is abandoned. A thin machine is put out only if another's link is sound, since the first version would have given up a whole slow network. In large clusters a suspect is not given up before it has been called.
- **Test.** tests/links/test_links.py.
- **Cost.** A few kilobytes a second while a job runs. A link that turns lossy under a running job, or thin among over 64 machines, is still found only when something breaks or an attempt starts.
