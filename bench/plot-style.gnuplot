# What the plots have in common: milliseconds from a CSV file, on a logarithmic scale.
set terminal svg size 900,340 font 'sans-serif,13' background 'white'
set datafile separator comma
set logscale y
set grid ytics linecolor '#dddddd' dashtype 1
set border 3
set tics nomirror
set key outside top left horizontal Left reverse
set ylabel 'milliseconds'
age_color = '#1f63c6'
write_color = '#c25a00'
