import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";

export const VIDEO_SECONDS = 100;
export const VIDEO_HEIGHT = 240;
const VIDEO_WIDTH = 320;
const FRAME_RATE = 4;

/** Returns a WebM file of about 20 MB. The top half of a frame has the luma 16 + 2 × seconds, and the rest is noise. */
export function createVideo(directory: string): Buffer {
  const pixelCount = VIDEO_WIDTH * VIDEO_HEIGHT;
  const frames = Array.from({ length: VIDEO_SECONDS * FRAME_RATE }, (_, index) => [
    Buffer.alloc(pixelCount / 2, 16 + Math.floor((2 * index) / FRAME_RATE)),
    randomBytes(pixelCount / 2),
    Buffer.alloc(pixelCount / 2, 128),
  ]);
  const path = join(directory, "video.webm");
  const format = `--codec=vp8 --i420 -w ${VIDEO_WIDTH} -h ${VIDEO_HEIGHT} --fps=${FRAME_RATE}/1`;
  const quality = "--rt --cpu-used=16 --min-q=0 --max-q=0 --kf-max-dist=8 --disable-warnings --quiet";
  execFileSync("vpxenc", [...`${format} ${quality} -o`.split(" "), path, "-"], { input: Buffer.concat(frames.flat()) });
  return readFileSync(path);
}

export const PDF = `%PDF-1.1
1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj
2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj
3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 200 200]/Contents 4 0 R>>endobj
4 0 obj<</Length 29>>stream
0 0.6 0 rg 0 0 200 200 re f  
endstream endobj
trailer<</Root 1 0 R>>`;

export const PNG = Buffer.from(
  "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mP8z8BQDwAEhQGAhKmMIQAAAABJRU5ErkJggg==",
  "base64",
);

const SCRIPT = "<script>localStorage.setItem('ran', 'yes')</script>";
export const SCRIPTED_HTML = `<!doctype html><p>archived</p>${SCRIPT}`;
export const SCRIPTED_SVG = `<svg xmlns="http://www.w3.org/2000/svg" width="900" height="300">${SCRIPT}<circle cx="450" cy="150" r="140" fill="teal"/></svg>`;
