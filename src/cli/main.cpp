// The troth command.

#include <csignal>

#include "base/standard_streams.hpp"
#include "cli/options.hpp"

int main(int argc, char** argv) {
  using namespace troth::cli;
  constexpr int usage_status = 2;
  constexpr int interrupted_status = 128 + SIGINT;
  (void)std::signal(SIGPIPE, SIG_IGN);
  // Whoever started this may have left children unseen or signals blocked, and keepers would inherit that.
  (void)std::signal(SIGCHLD, SIG_DFL);
  sigset_t none{};
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  troth::reserve_standard_streams();

  command_line().assign(argv, argv + argc);
  CLI::App app("Runs Troth programs on a cluster.", "troth");
  app.set_version_flag("--version", "troth " TROTH_VERSION);
  app.require_subcommand(1);
  add_run_command(app);
  add_drive_command(app);
  add_link_command(app);
  add_cluster_commands(app);
  add_job_commands(app);
  add_dashboard_command(app);
  add_host_commands(app);
  int status = 0;
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    status = app.exit(error) == 0 ? 0 : usage_status;
  } catch (const Exit& exit) {
    status = exit.status;
  } catch (const Interrupted&) {
    status = interrupted_status;
  } catch (const std::exception& error) {
    remark("troth: {}\n", error.what());
    status = 1;
  }
  if (status != 0 || (std::fflush(stdout) == 0 && std::ferror(stdout) == 0)) return status;
  remark("troth: cannot write the output\n");
  return 1;
}
