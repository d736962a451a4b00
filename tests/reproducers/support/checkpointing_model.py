"""Usage: checkpointing_model.py SIGNAL_NAME SAVE_DURATION_S. Writes checkpoint.RANK that long
after the signal."""

import os
import signal
import sys
import time

signal_number = signal.Signals["SIG" + sys.argv[1]]
rank = os.environ["BANYAN_RANK"]
signal.pthread_sigmask(signal.SIG_BLOCK, [signal_number])
open(f"ready.{rank}", "w").close()
signal.sigwait([signal_number])
time.sleep(float(sys.argv[2]))
open(f"checkpoint.{rank}", "w").close()
