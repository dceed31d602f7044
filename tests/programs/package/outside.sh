# shellcheck shell=bash
# Builds a project outside the checkout against Troth, and runs it on a cluster. Source it after scripts/common.sh.

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cp -r tests/programs/package/project "$scratch"
cp examples/{fib,kriging,time_loop,mpi_driver}.cpp "$scratch/project"
cp examples/{fib.c,time_loop.f90} "$scratch/project/foreign"

# expect_result RESULT TROTH_COMMAND MACHINES PROGRAM [ARGUMENT...]
expect_result() {
  "$2" run --machines "$3" --nodes 1 --workers 1 --json -- "${@:4}" |
    python3 -c 'import json, sys; report = json.load(sys.stdin); assert report["result"] == sys.argv[1], report' "$1"
  echo "${4#"$scratch"/}: built and ran"
}

# with_cmake WAY TROTH_COMMAND CMAKE_OPTION...
with_cmake() {
  configure_from "$scratch/project" "$scratch/$1" "${@:3}"
  # The scratch folder has a new name each time, which ccache must not see.
  CCACHE_BASEDIR=$scratch cmake --build "$scratch/$1" --parallel "$(job_count)" --target fib launcher
  expect_result 6765 "$2" 2 "$scratch/$1/bin/fib" 20
  expect_result 6765 "$2" 2 "$scratch/$1/launcher" 20
}

# from_prefix NAME PREFIX
from_prefix() {
  with_cmake "$1-cmake" "$2/bin/troth" -DCMAKE_PREFIX_PATH="$2"
  local flags
  read -ra flags < <(PKG_CONFIG_PATH=$2/lib/pkgconfig:$2/lib64/pkgconfig pkg-config --cflags --libs troth)
  mkdir -p "$scratch/$1-pkg-config/bin"
  "$CXX" "$scratch/project/fib.cpp" "${flags[@]}" -o "$scratch/$1-pkg-config/bin/fib"
  expect_result 6765 "$2/bin/troth" 2 "$scratch/$1-pkg-config/bin/fib" 20
}

# drive_examples WAY PREFIX: programs with a driver must print the same on this host and on a cluster.
drive_examples() (
  cd "$scratch/$1" || exit
  cmake --build . --target time_loop mpi_driver
  cmake -G Ninja -S ../project/foreign -B foreign -DCMAKE_PREFIX_PATH="$2" -DCMAKE_BUILD_TYPE=Release --log-level=WARNING
  cmake --build foreign --verbose | grep -- '-frecursive .*time_loop.f90' >/dev/null
  export PKG_CONFIG_PATH=$2/lib/pkgconfig
  local flags program output steps turns
  read -ra flags < <(pkg-config --cflags --libs troth-c)
  cc ../project/foreign/fib.c "${flags[@]}" -o bin/c_fib
  read -ra flags < <(pkg-config --cflags --libs troth-fortran)
  [[ ${flags[*]} == *-frecursive* ]]
  gfortran -O2 "$(pkg-config --variable=module troth-fortran)" ../project/foreign/time_loop.f90 "${flags[@]}" -o bin/loop
  local cluster=("$2/bin/troth" drive --machines 4 --nodes 1 --workers 1 --)
  local mpi=(mpirun --allow-run-as-root --oversubscribe --bind-to none --mca btl "self,vader" --mca oob_tcp_if_include lo -n 3)
  for start in "" "${cluster[*]}"; do
    read -ra start <<<"$start"
    for program in ./time_loop bin/cmake_loop bin/loop; do
      output=$("${start[@]}" $program)
      [[ $output == "${steps=$output}" ]]
    done
    for program in bin/cmake_fib bin/c_fib; do [[ $("${start[@]}" $program 15) == 610 ]]; done
    output=$("${start[@]}" "${mpi[@]}" ./mpi_driver)
    [[ $output == "${turns=$output}" ]]
  done
  [[ $(tail -n +150 <<<"$steps") == "step  150 has roughness 9.8798069554812962E-03" ]]
  [[ $(tail -n +3 <<<"$turns") == "turn    3 of 3 ranks takes 354720 steps" ]]
  echo "$1: the drivers built and ran"
)
