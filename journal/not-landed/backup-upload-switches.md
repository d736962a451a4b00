# Switches for the backup's uploads

[The patch](backup-upload-switches.patch) adds a trace of offers, grants and slices (`BX_TRACE=FILE`), and switches in the launcher's environment. It applies to the commit
"Replace a frozen backup if a table fits no store". `BX_DEFER=MS` with `BX_ACK=1` halves the acknowledgements at best, and was never run on VMs. [backup-upload.md](../backup-upload.md) has the local figures.
