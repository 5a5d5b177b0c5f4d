#!/bin/sh
# Draws the demo's clip with ffmpeg alone: a bus that passes a skyline, and the number of the chunk
# on screen, in four rungs that each about halve the size. The result is committed, so that
# the demo needs no ffmpeg.
set -eu
cd "$(dirname "$0")"
rm -rf clip && mkdir clip
still='loop=-1:1,setpts=N/15/TB'
ffmpeg -v error -filter_complex "
color=black:640x360:15,trim=end_frame=1,format=rgb24,geq=r='20+Y*0.75':g='40+Y*0.33':b='100+Y*0.05',$still[sky];
color=black:1920x170:15,trim=end_frame=1,format=rgba,geq=
  r='if(between(mod(X,16),5,10)*between(mod(Y,20),6,13)*gt(sin(floor(X/16)*7.3+floor(Y/20)*3.1),0.4),255,24)':
  g='if(between(mod(X,16),5,10)*between(mod(Y,20),6,13)*gt(sin(floor(X/16)*7.3+floor(Y/20)*3.1),0.4),214,30)':
  b='if(between(mod(X,16),5,10)*between(mod(Y,20),6,13)*gt(sin(floor(X/16)*7.3+floor(Y/20)*3.1),0.4),120,56)':
  a='255*gte(Y,20*floor(3.5+3*sin(floor(X/64)*2.4)))',$still,scroll=h=2/1920[town];
color=black:640x70:15,trim=end_frame=1,format=rgb24,geq=
  r='if(between(Y,44,47)*lt(mod(X,80),40),230,48)':g='if(between(Y,44,47)*lt(mod(X,80),40),230,50)':
  b='if(between(Y,44,47)*lt(mod(X,80),40),230,58)',$still,scroll=h=8/640[road];
color=black:180x76:15,trim=end_frame=1,format=rgba,geq=
  r='if(lt(hypot(mod(X,100)-40,Y-63),12),12,if(between(Y,9,30)*between(mod(X,29),7,27),40,250))':
  g='if(lt(hypot(mod(X,100)-40,Y-63),12),12,if(between(Y,9,30)*between(mod(X,29),7,27),90,190))':
  b='if(lt(hypot(mod(X,100)-40,Y-63),12),12,if(between(Y,9,30)*between(mod(X,29),7,27),130,40))':
  a='255*max(lt(Y,62),lt(hypot(mod(X,100)-40,Y-63),12))',$still[bus];
[sky][town]overlay=0:120[a];[a][road]overlay=0:290[b];[b][bus]overlay=230:248,
drawtext=text='chunk %{eif\:t/4\:d}':fontsize=44:fontcolor=white:x=28:y=24,format=yuv420p,split=4[r0][b1][b2][b3];
[b1]scale=320:180[r1];[b2]scale=160:90[r2];[b3]scale=96:54[r3]" \
  -map '[r0]' -map '[r1]' -map '[r2]' -map '[r3]' \
  -t 180 -r 15 -c:v libx264 -preset veryslow -tune animation -crf 30 -crf:v:1 34 -crf:v:2 34 -crf:v:3 35 -g 60 -sc_threshold 0 \
  -f hls -hls_time 4 -hls_playlist_type vod -hls_segment_type fmp4 -var_stream_map 'v:0 v:1 v:2 v:3' \
  -hls_segment_filename clip/%v/%02d.m4s clip/%v/index.m3u8
{
  echo '#EXTM3U'
  rung=0
  for size in 640x360 320x180 160x90 96x54; do
    echo "#EXT-X-STREAM-INF:BANDWIDTH=$((52000 >> rung)),RESOLUTION=$size,CODECS=\"avc1.64001f\""
    echo "$rung/index.m3u8"
    rung=$((rung + 1))
  done
} >clip/top.m3u8
