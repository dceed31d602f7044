/* Links gfortran's library into a program, which is shipped to machines that may lack it.
 *
 * A shared Fortran library brings a second copy. With gfortran.exports it uses the program's for whatever the
 * program has, so that must include every part that keeps state: units, arguments and random numbers.
 * One name stands for each such member of the archive. The whole archive would also bring MATMUL, which
 * chooses code by the processor, so that only like machines could share a job. */
EXTERN(
  _gfortran_st_open _gfortran_st_close _gfortran_st_inquire _gfortran_st_backspace _gfortran_st_read
  _gfortran_transfer_real128 _gfortran_fget _gfortran_fnum_i4 _gfortran_fstat_i4 _gfortran_generate_error
  _gfortran_abort _gfortran_exit_i4 _gfortran_pause_numeric _gfortran_error_stop_numeric _gfortran_backtrace
  _gfortran_system _gfortran_execute_command_line_i4 _gfortran_dtime
  _gfortran_set_args _gfortran_get_command_argument_i4 _gfortran_set_convert _gfortran_set_fpe
  _gfortran_irand _gfortran_random_r8 _gfortran_random_init
)
GROUP(libgfortran.a libquadmath.a)
