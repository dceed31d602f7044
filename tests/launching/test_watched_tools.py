"""The library that `troth run --resume` preloads does no harm to the job's tools."""

import os
import unittest

import test_hidden_uses

SAYS_ONE = '#include <stdio.h>\nint main() { puts("1"); }\n'


class WatchedToolTest(test_hidden_uses.ToolCase):
    def test_sanitized_tools_start(self) -> None:
        own_options = 'const char* __asan_default_options() { return "detect_leaks=0"; }'
        for options in ("-fsanitize=thread -static-libtsan", "-fsanitize=thread", "-fsanitize=address",
                        "-fsanitize=address -static-libasan"):
            with self.subTest(options):
                # Some kernels place a program where these versions of the sanitizers do not expect it.
                self.use(f"setarch -R {self.compile('tool', SAYS_ONE + own_options, *options.split())} 2>&1")
                self.assert_resumes()

    def test_another_preloaded_library_is_not_called_before_it_has_started(self) -> None:
        for name in ("read", "pread", "mmap", "strlen"):
            self.compile(f"{name}.so", f"""void* dlsym(void*, const char*);
                static long (*next)(long, long, long, long, long, long);
                __attribute__((constructor)) static void start() {{ next = dlsym((void*)-1, "{name}"); }}
                long {name}(long a, long b, long c, long d, long e, long f) {{ return next(a, b, c, d, e, f); }}""",
                         "-shared", "-fPIC", "-fno-builtin")
            self.assert_seed_counts(f"LD_PRELOAD=$DATA/{name}.so:$LD_PRELOAD cat $DATA/seed")

    def test_a_tool_that_may_write_no_file(self) -> None:
        self.assert_seed_counts("ulimit -f 0; cat $DATA/seed", "ulimit -f 1; cat $DATA/seed")

    def test_a_tool_that_has_no_descriptor_left(self) -> None:
        self.assert_seed_counts("exec 3>&- 4>&-; ulimit -n 4; cat $DATA/seed")

    def test_a_tool_keeps_its_lock_on_a_file_that_it_links(self) -> None:
        (self.data / "lock.py").write_text("""import fcntl, os
fcntl.lockf(held := open("held", "w"), fcntl.LOCK_EX)
os.link("held", "other")
print(open(f"/proc/self/fdinfo/{held.fileno()}").read().count("POSIX"))""")
        self.use("$PYTHON $DATA/lock.py")
        self.assert_resumes()

    @unittest.skipUnless(os.geteuid() == 0, "needs root")
    def test_a_tool_that_changes_user(self) -> None:
        (self.data / "other.py").write_text(
            'import os, subprocess; subprocess.run(["echo", "1"], user=65534, env=dict(os.environ))')
        for command in ("setpriv --reuid 65534 env echo 1", "/sbin/runuser -u nobody echo 1", "$PYTHON $DATA/other.py"):
            with self.subTest(command):
                self.use(f"{command} 2>&1")
                self.assert_resumes()
